# `status DIR` used an exported secret file

**Found by.** A model-made test of the launcher and the guards, on real processes.

**How it showed.** It said that a running job had ended.

**Cause.** `LANDFALL_SECRET_FILE` came before the folder's own secret.

**Fix.** An observer prefers the folder's, since the ranks write one only if they use it.

**Test.** `JobFolder.ShowsItsOwnSecretToAnObserverWhoHasAnother`. It was seen to fail on the released code.

**Cost.** None.

**What the first fix broke.** A model-made review found that an observer then refused a secret file of the
user's own that was kept in the folder as `secret` (`JobFolder.ShowsAnObserverTheUsersOwnSecretInIt`).
