# Jobs with job folders took each other's messages

**Found by.** A model-made test of the launcher and the guards, on real processes.

**How it showed.** Two jobs shared a secret file and a range of ports, and had their own folders and ids. A
restarted rank of one joined the other, evicted a healthy rank, and both completed receives of the wrong job's
data.

**Cause.** Only a hosts file mixed the job's id into the signature. A folder and an exchange signed with the
key alone.

**Fix.** `Directory::secret` is one function for every way of joining, and mixes in an identity that each way
must supply: the id with a hosts file, a random `token` in a folder, rank 0's random text in an exchange.

**Test.** `Jobs.ThatShareASecretFileRefuseEachOtherHoweverTheyMeet`. It was seen to fail on the released code.

**Wrong guesses.** Mixing in the id everywhere. That leaves two folders without ids mixed, and locks out a
replacement that is started by hand without the id, which the documents allow.

**Cost.** One more file in a job folder.
