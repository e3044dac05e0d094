# Large values leave the heap
