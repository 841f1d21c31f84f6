/* The native method of ResourceUsage. The resident size would also count fragmentation. */
#include <jni.h>
#include <malloc.h>

JNIEXPORT jlong Java_ResourceUsage_00024NativeHeap_getAllocatedBytes(JNIEnv* env, jclass owner) {
  (void)env;
  (void)owner;
  const struct mallinfo2 usage = mallinfo2();
  return (jlong)(usage.uordblks + usage.hblkhd);
}
