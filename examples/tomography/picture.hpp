#pragma once

#include <string>

#include "survey.hpp"

namespace tomography {

/// Two velocity sections side by side, on one colour scale, as SVG.
std::string draw(const Field& truth, const Field& recovered);

}  // namespace tomography
