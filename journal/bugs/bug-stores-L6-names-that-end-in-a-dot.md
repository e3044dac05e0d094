# stores-L6: on Azure, nodes whose names end in a dot never found each other

**Found** by an independent test of the stores' connectors.

**How it showed.** Of three nodes named like `n1.example.com.`, one led alone, and the others took no write.

**Cause.** Azure drops a last dot from a blob's name, and a node's record is named after the node.

**Fix.** On `azblob://` such a name is refused, with the reason. Elsewhere it works, and stays allowed.

**Test.** `TestBadFlagsAreRefusedBeforeAnythingIsWritten` in test/e2e.
