# Restarts were told that the job had ended, while its other ranks waited in `join`

**Found by.** A model-made soak of `run --hosts --restart`, in one job of 575, after two kills at start-up.

**How it showed.** Every restart failed with "its job has ended", until none was left. It repeats at will: stop rank 2 once it has
reported, let rank 1 get through `join`, kill ranks 0 and 1, and continue rank 2.

**Cause.** All ranks that had the roster died before they had passed it on, so the others went on gathering. A restart in a command that had
been through `join` never gathered, since the others might be in the next round of a loop. With a job folder it did.

**Fix.** A gathering rank says whether this is the first `join` of its rank in this launch. If so it is in no later program, and such a restart gathers with it.

**Test.** `RestartedScript.GathersAgainWithRanksThatNeverGotTheRoster` fails without the fix. `ThatRepeatsARoundDoesNotMeetTheOthersInTheirNext` holds
the refusal that must stay.

**Not taken.** Letting the launcher say which ranks have not joined. Its notes are from when the restart began, and a rank can get through a whole program meanwhile.

**Cost.** The restarts have generation 0, as with a job folder. No process of the lost run holds a rank by then.
