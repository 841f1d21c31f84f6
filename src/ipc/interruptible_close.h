// Closes a descriptor whose owner may have made that block. The last close of a socket waits for
// its SO_LINGER, and a Unix socket can hold any number of such sockets. A signal ends those waits.
#pragma once

namespace coflow::ipc {

// Installs a handler for SIGURG, so only a program may call it, and no library.
void EnableCloseInterruption();
// Without EnableCloseInterruption, it is close(2).
void CloseWithoutLinger(int descriptor);

}  // namespace coflow::ipc
