#pragma once

namespace landfall::launch {

/// The work of `landfall agent`. It runs the commands that a `Trunk` on its standard input and
/// output asks for, as sshd would, and kills them when that ends. It knows nothing of ranks.
void serve_as_agent();

}  // namespace landfall::launch
