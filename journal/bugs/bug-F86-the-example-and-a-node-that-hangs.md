# F86: The example scheduler stopped when one node hung

**Found by** a tester of the clients, with real processes.

**How it showed.** With any one of three nodes paused, no task was bound for as long as the tester waited. And with a slash in a machine's name, the example moved each task to and fro for ever.

**Cause.** It did not set the keepalive that the README asks for. A binding's key is cut at its first slash.

**Fix.** It sets the keepalive, and its machines' leases now outlast that. It refuses such a name.

**Tests.** `TestTasksAreBoundThoughTheSchedulersNodeHangs` and `TestAMachineWithASlashInItsNameIsRefused` in examples/scheduler. Both fail without their fix.

**Cost.** A silent machine keeps its tasks for 30 s, and not 10.

**Attacked** at e13a727, with real processes. With each of the three nodes paused in turn, all ten tasks were bound, and both machines kept their leases.
