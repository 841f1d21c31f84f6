// XXH3. On x86-64 the library selects AVX2 or AVX-512 at run time; inlined, it would use SSE2.
#pragma once

#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>

#ifdef __x86_64__
#include <xxh_x86dispatch.h>
#endif
