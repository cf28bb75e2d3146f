# `run --hosts` accepted a secret file that all could read

**Found by.** A model-made test of the launcher and the guards, on real processes.

**How it showed.** The job ran with a file of mode 644.

**Cause.** The launcher read the file itself, and the ranks saw only a private copy.

**Fix.** It uses the library's reader, with its checks.

**Test.** `RunOnHosts.RefusesASecretFileThatAllCanRead`. It was seen to fail on the released code.

**Cost.** None.
