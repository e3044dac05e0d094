# reports-U2: the image could not restore, undo or import

**Found by** an independent test that tried other projects' bug reports. Each of those commands failed in the release's image, with `open /tmp/cairn-…: no such file or directory`.

**Cause.** The image had no `/tmp`, and the pods have a read-only root.

**Fix.** The image and the Dockerfile have one. The chart, the manifest and the static pod mount an empty directory there. The Dockerfile was not built, and no kubelet ran the pods.

**Cost.** None.

**Tests.** `TestEveryNodesPodHasRoomForTemporaryFiles`, and the release's test of its image.
