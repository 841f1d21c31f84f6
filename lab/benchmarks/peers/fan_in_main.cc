#include "fan_in.h"

int main(int argc, char** argv) {
  return coflow::RunFanIn(argc, argv,
                          {{"udp", coflow::CreateUdpFanIn},
                           {"coflow", coflow::CreateCoflowFanIn},
                           {"gather", coflow::CreateGatherFanIn}});
}
