# A job adopted another user's folder and secret

**Found by.** A model-made test of the launcher and the guards, on real processes.

**How it showed.** Another user made the folder first and left a `secret` in it. The job used it, and that
user's `landfall status` got in. A folder that the ranks made had the umask's mode.

**Cause.** Neither the folder nor its files had their owner checked.

**Fix.** `PrivateFolder` makes the folder with mode 700, refuses one that belongs to neither this user nor
root, and reads only this user's files, through no link. The secret must have the form that a rank gives it,
since whoever can write to the folder could rename a guessable file. A file server that maps this user to
another number is recognised by the owner of a fresh file.

**Test.** `JobFolder.RefusesWhatAnotherUserHasMade` (needs root), `TakesNoSecretThatARankDidNotMake` and
`IsPrivateWhateverTheUmask`. They were seen to fail on the released code.

**Cost.** A colleague's folder cannot be the job folder. A subfolder of it can.
