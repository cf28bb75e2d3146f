# A graph with notes, whose rows end in commas, was refused

**Found.** By a model-made test of upgrades. Release 0.4 read it with no warning.

**Cause.** [The check for thousands](store-18-thousands-in-a-graph.md) doubted every wide row with a pair such as `500,512`,
even where the note was in its own column, so that no field could have moved.

**Fix.** A row is plain if each field that its last value could have been pushed into begins with a letter.

**Tests.** `upgrades/old_graph_with_notes_is_refused` and `GraphFile.ANoteInItsOwnColumnShowsThatNoFieldHasMoved`.

**Cost.** None. If no row of such a file is plain, as when every note begins with a digit, it is still refused with its line.
