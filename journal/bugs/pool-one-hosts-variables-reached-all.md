# `--detach` gave all ranks the first host's rack and interface

**Found.** By a model-made test of what real hosts set at login.

**Showed.** Six hosts that set their own `LANDFALL_RACK` all got the first one's, and one lost rack
took the checkpoint. With their own `LANDFALL_INTERFACE`, the job did not start.

**Cause.** The detached launcher runs in the first host's login, and took that environment for the
user's. An attached launcher on one of the hosts did the same with its own rack.

**Fix.** A detached launcher passes on only the variables that the user's command sent it. No
launcher passes on `LANDFALL_RACK`, since one rack for all hosts says nothing.

**Test.** `launcher/each_host_keeps_its_own_variables`.

**Cost.** None.
