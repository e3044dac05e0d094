package protocol

import "time"

// These waits are not for a request to the bucket, but they scale with BucketTimeout, so that a test can shorten
// all of them at once. Each can be changed here alone. None bears on safety.

// retryPause follows a failed write to the disk, restore or saving of the log.
func (c *Config) retryPause() time.Duration { return c.BucketTimeout }

// warnAfter is how long a takeover may last before it is logged as trouble.
func (c *Config) warnAfter() time.Duration { return c.BucketTimeout }

// winnersTime is how long the others leave the field to a winner, or to a successor that has been named.
func (c *Config) winnersTime() time.Duration { return c.BucketTimeout }

// handOverTime is how long a leader that is going waits for its head to come to rest.
func (c *Config) handOverTime() time.Duration { return c.BucketTimeout }

// quorumPatience is how long a leader that lacks a quorum waits for it, before it empties the voters or steps down.
// A voter that is cut off counts on it: see timeToDropVoter.
func (c *Config) quorumPatience() time.Duration { return c.BucketTimeout }

// diskLagMax is how far a voter's disk may be behind before it counts as failed.
func (c *Config) diskLagMax() time.Duration { return 2 * c.BucketTimeout }

// loadMemory is how long a leader goes on relaying after the load that called for it, and remembers that a path has failed.
func (c *Config) loadMemory() time.Duration { return c.BucketTimeout }

// queuePatience is how long after a full backlog last had room writes still wait at the leader.
func (c *Config) queuePatience() time.Duration { return c.BucketTimeout }

// socketDelay is how old a message may be that has just been read.
func (c *Config) socketDelay() time.Duration { return c.BucketTimeout }

// recordPauseMin lies between two puts of a record that say nothing new.
func (c *Config) recordPauseMin() time.Duration { return c.BucketTimeout }
