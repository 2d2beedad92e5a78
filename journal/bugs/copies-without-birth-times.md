# Without birth times, no restored backup was recognized

**Found by** a model's review, from reading. [A2](a2-backup-undoes-withdrawal.md) recognizes a copy by its birth time. On a Linux file system without one, and on macOS and
Windows, a restored backup counted as the original, so it could undo a withdrawal while the authorities were down. Nothing told the operator.

**Fix.** The file also holds its own ID, which decides unless both birth times are known. On Linux that is a hash of the file handle, which differs even if
the inode number is reused, or else the inode number. On macOS it is the inode number, and on Windows the file index. `status` and `doctor` say when only the ID is available.

| Rejected | Fault |
|---|---|
| Every file without a birth time counts as a copy | After a long shutdown, every such provider would wait for the authorities, and under version 2 for a request. |
| The change time | A change of owner or mode sets it, and the file cannot hold the time of its own rename. |

**Mistake.** The first version kept the first file's ID when it wrote a second file, for file systems on which a rename changes the birth time. `TestOnlyAReliableBirthTimeShowsACopy` caught it.

**Cost.** One system call per write of a registration's file, and 16 bytes in it, which earlier releases ignore. Where IDs change at each mount, the original counts as a copy.

**Remains.** A file system without birth times and handles that reuses inode numbers can hide a copy. A file of an earlier release has no ID until it is next written.
Only Linux was run, with the birth times hidden by a mock.

**Tests.** `TestCopyIsDetectedWithoutBirthTimes` fails without the fix. `TestStatusAndChecksReportMissingBirthTimes` covers the messages.
