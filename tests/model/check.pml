/* An assertion with a name, so that a test can say which one must fail.
 * Each model declares its names as `hidden byte`. */
#define check(name, condition) name = (condition); assert(name)

#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))

/* Sets of ranks are bit masks. */
#define only(member) (1 << (member))
#define has(set, member) (((set) >> (member)) & 1)
