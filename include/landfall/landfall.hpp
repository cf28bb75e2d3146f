#pragma once

#include "landfall/block_on.hpp"
#include "landfall/checkpoints.hpp"
#include "landfall/collectives.hpp"
#include "landfall/node.hpp"
#include "landfall/on_cores.hpp"
#include "landfall/ordered_queue.hpp"
#include "landfall/recovery.hpp"
#include "landfall/store.hpp"
#include "landfall/thread_pool.hpp"
#include "landfall/view.hpp"
