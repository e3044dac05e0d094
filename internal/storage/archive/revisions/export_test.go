package revisions

const (
	BlockReserve = blockReserve
	LargeBlock   = largeBlock
	SmallBlock   = smallBlock
)

var ReadLedger = readLedger
