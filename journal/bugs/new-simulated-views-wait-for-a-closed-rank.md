# Simulated programs waited for a rank that had closed

**Found** in 20,000 fresh schedules of views, from seed 97,000,000. Seeds 97012452 and 97016220 broke `views_go_on`.

**Cause.** The simulated program's, and not the library's. It hears from the member before it by a receive from
any source, which rightly outlasts a close. Usually another rank's send fails and ends the view. In these seeds
no such send was left, or its rank closed too before it had reached the keeper.

**Fix.** A program whose source has closed asks for the next view, but only if no program has a send, commit or view
pending. A first fix asked after 15 s in any case, which could have hidden a send that hangs.

**Test.** Both seeds pass.

**Cost.** None.
