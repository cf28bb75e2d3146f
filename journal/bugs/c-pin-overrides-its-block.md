# In C, a block beside a larger pin was saved as the whole pin

**Found by** a model-made review of the C forms.

**How it showed.** A program that pins an array once, and cuts it into blocks by `data` and `size`, got the whole array
back for each block. The save succeeded. C++ refuses the same call.

**Cause.** The C form dropped `data` and `size` whenever there was a pin.

**Fix.** It passes both on, so the one check refuses a block that differs from its pin.

**Tests.** `CProgramFault.RunsInViewsWithCheckpointsAtBothLevels` fails without the fix.
