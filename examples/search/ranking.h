#pragma once

#include <algorithm>

#include "search.pb.h"

namespace search {

// Keeps the best `hit_limit` hits: by descending score, then by document.
inline void KeepBestHits(HitList& list, uint32_t hit_limit) {
  auto& hits = *list.mutable_hits();
  std::sort(hits.pointer_begin(), hits.pointer_end(), [](const Hit* left, const Hit* right) {
    return left->score() != right->score() ? left->score() > right->score()
                                           : left->document() < right->document();
  });
  while (static_cast<uint32_t>(hits.size()) > hit_limit) hits.RemoveLast();
}

}  // namespace search
