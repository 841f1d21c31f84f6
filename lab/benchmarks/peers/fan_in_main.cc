#include "fan_in.h"

int main(int argc, char** argv) {
  return coflow::RunFanIn(argc, argv,
                          {{"udp", coflow::CreateUdpFanIn},
                           {"tls", coflow::CreateTlsFanIn},
                           {"coflow", coflow::CreateCoflowFanIn},
                           {"gather", coflow::CreateGatherFanIn}});
}
