# Open problems

Every known fault and missed target. An entry is deleted when it is solved.

## Copies and reads

## Witnesses and the checker

## Workers and replicas

## Overload

## Ports and bulk

## Gather transport

## Interfaces

## gRPC bridge and packaging

## Dask

## Measurements
