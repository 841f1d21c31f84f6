# K2224: After `dlclose` of the library, a failed allocation crashes the program

Status: fixed
Severity: crash

**Found by** the independent, model-run test of the fixes for overloads and clients. Release 0.7.0 does not have it.

**Symptom** A C++ program loads `libcoflow.so.0` with `dlopen`, connects, closes its client and unloads the library. Its next failed `operator new` raises `SIGSEGV` instead of `std::bad_alloc`.
The manual neither promises nor forbids unloading.

**Cause** `RestoreHeapReserve` installs a `std::new_handler` that nothing removes, and the library is not linked with `-z nodelete`.

**Fix** It is linked with `-z nodelete`.

**Tests** `SharedLibrary.StaysLoaded`. Script: `clients/unloaded_library_leaves_new_handler`.
