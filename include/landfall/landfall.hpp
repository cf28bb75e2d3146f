#pragma once

#include "landfall/node.hpp"
#include "landfall/ordered_queue.hpp"
#include "landfall/thread_pool.hpp"
