// A doubly linked list whose links are members of its elements, so that it allocates nothing.
#pragma once

#include "base/prefetch.h"

namespace coflow {

// The position of a `T` in one IntrusiveList. It leaves the list when it is destroyed.
template <typename T>
class ListLink {
 public:
  ListLink() = default;
  ListLink(const ListLink&) = delete;
  ListLink& operator=(const ListLink&) = delete;
  ~ListLink() { Unlink(); }

  void Unlink() {
    previous_->next_ = next_;
    next_->previous_ = previous_;
    previous_ = next_ = this;
  }

 private:
  template <typename Element, ListLink<Element> Element::*>
  friend class IntrusiveList;

  ListLink* previous_ = this;
  ListLink* next_ = this;
  T* element_ = nullptr;
};

template <typename T, ListLink<T> T::*kLink>
class IntrusiveList {
 public:
  // Null if the list is empty.
  [[nodiscard]] T* GetFront() const { return head_.next_->element_; }

  // Prefetches the links of the first and the last element.
  void PrefetchEnds() const {
    PrefetchObject(*head_.next_);
    PrefetchObject(*head_.previous_);
  }

  // Removes `element` from the list that has it, if any.
  void MoveToBack(T& element) {
    ListLink<T>& link = element.*kLink;
    link.Unlink();
    link.element_ = &element;
    link.previous_ = head_.previous_;
    link.next_ = &head_;
    head_.previous_->next_ = &link;
    head_.previous_ = &link;
  }

 private:
  ListLink<T> head_;
};

}  // namespace coflow
