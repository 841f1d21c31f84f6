#include "fan_in.h"

int main(int argc, char** argv) {
  return coflow::RunFanIn(argc, argv, {{"grpc", coflow::CreateGrpcFanIn}});
}
