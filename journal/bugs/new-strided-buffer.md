# A strided or two-dimensional container was taken for contiguous elements

**Found by** two model-made tests, of the core and of the clients, each on its own.

**How it showed.** Sending a row of an `Eigen::MatrixXd` succeeded at both ends with 511 of 512 values wrong,
and overwrote 511 values outside the row. A `boost::multi_array` of 1024 by 1024 sent only 1,024 values.

**Cause.** `LastingRange` asked only for `data()` and `size()`. Such types have both, with another meaning.

**Fix.** It also needs `std::ranges::contiguous_range`, so they do not compile. Nothing at run time can tell a
row from a column without knowing the library that made it.

**Test.** `Buffer.DataAndSizeAloneDoNotProveThatItIsContiguous` fails without the fix.

**Cost.** Types that are contiguous but do not say so, such as `Eigen::VectorXd`, need a `std::span` around
them. The changelog has that step.
