package objname

// Identity returns the name of the record that ties a cluster to its home.
func Identity(cluster uint64) string { return Folder(IdentityPrefix, cluster) + "record" }
