# Comparing with Open MPI, UCX and ZeroMQ

TEXT

## Every set-up tried

Each figure is the median of one or two trials, from `bench/results/trials`. "none" is a set-up that
crashed, passed its time limit or gave no figure. `bench/redraw` rewrites these tables.

### graph

<!-- graph -->
<!-- /graph -->

### fine

<!-- fine -->
<!-- /fine -->

### tiles

<!-- tiles -->
<!-- /tiles -->

### notice

<!-- notice -->
<!-- /notice -->

### rate

<!-- rate -->
<!-- /rate -->

### bulk

<!-- bulk -->
<!-- /bulk -->

### early

<!-- early -->
<!-- /early -->

### idle

<!-- idle -->
<!-- /idle -->

### start

<!-- start -->
<!-- /start -->

### failure

<!-- failure -->
<!-- /failure -->

### pingpong

<!-- pingpong -->
<!-- /pingpong -->
