package identity

var IdentityName = identityName
