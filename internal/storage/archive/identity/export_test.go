package identity

var (
	CloseOriginal = closeOriginal
	IdentityName  = identityName
)
