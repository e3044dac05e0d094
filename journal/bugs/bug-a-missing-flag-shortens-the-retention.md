# A restore, or a restart of all nodes, without `--retention` shortened it to two hours

**Found by** a reading of the manual for what goes wrong under default settings.

**How it showed.** A cluster that kept a day of history was restarted without the flag, and compacted all but two hours. A cluster restored from it also kept two hours.

**Cause.** A flag that was left out asked for the default, like one that was given. A restore did not carry the periods over.

**Fix.** As a node starts, each of `--retention`, `--restore-period` and `--delete-grace` that was left out asks for the longer of the default and the cluster's value.
A restore starts with its source's periods, and a backup notes them for that. The nodes tell each other the same as before, so the protocol is unchanged.

To keep a shorter value too would have been one rule for all, but then taking a flag away would no longer bring the default back, and that loses nothing.

**What is left.** A head that is rebuilt has lost its periods, and nodes that start after that ask for the default. An import does not know etcd's. A backup has them only once this version's copier has run.

**Cost.** To go back from a longer period to the default, give the default as a flag.

**Test.** `TestOnlyAFlagThatIsGivenShortensTheRetention` in `cmd/cairn`.
