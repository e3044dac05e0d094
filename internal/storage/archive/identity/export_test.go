package identity

import "github.com/cairn-kv/cairn/internal/storage/archive/objname"

var IdentityName = objname.Identity
