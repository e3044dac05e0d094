# What the collector marks

The index of history had an object for each key. It now packs dozens of keys into each.
