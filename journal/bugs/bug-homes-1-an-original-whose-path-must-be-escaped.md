# homes-1: `cairn adopt` left open an original whose path must be escaped

**Found by** a developer, from the output of [chores-5's](bug-chores-5-a-linked-directory-counted-as-a-copy.md) script, and shown with the real command.

**How it showed.** Without `--from`, a copy of a directory named `100%41` was adopted, and its original stayed open. With `#` or a carriage return in the path the command failed.

**Cause.** The identity stores the home's path decoded, and the command opened that text as a URL. So it looked in `100A`, found nothing, and took the copy for a directory that had been renamed.

**Fix.** The path is escaped again. What is stored stays as it was.

**Test.** `TestAnOriginalIsFoundThoughItsPathMustBeEscaped` in internal/storage/archive/identity.
