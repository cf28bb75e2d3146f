# The racks of a hosts table were misread in silence

**Found.** By a model-made test of tables as people save them.

**Showed.** A spreadsheet with one merged cell for each rack left most hosts without one, and they
all counted as one rack. `b # on loan` was another rack than `b`. Either lost a checkpoint with one
rack. The header `rack # cabinet` dropped the column, and a table between Markdown's fences was
refused.

**Cause.** The rack's cell was taken whole and never checked, since any text names a rack.

**Fix.** Racks are named for all hosts or none. A host in two racks, two spellings that may be one
name, and a placeholder such as `#N/A` are refused with their line. The header and comments follow
the rules of the other columns, but `Rack #3` stays a name. Fences are blank lines.

**Test.** `ParseHosts.ReadsRacks` and `ParseHosts.RefusesRacksThatMayMeanTwoThings`.

**Cost.** A file that names only some racks has to be completed.
