# One pin kept a destroyed store's whole cache

**Found.** By a model-made test of the store and collectives.

**Cause.** The pool kept its free pages for blocks that would never come.

**Fix.** A pool that no store uses gives back its free pages, at once and as its blocks go.

**Test.** `StoreMemory.AStoreThatIsGoneKeepsOnlyThePagesOfItsPins`.

**Cost.** None for a healthy message.
