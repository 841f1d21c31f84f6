#include "sim/disk_contents.h"

#include "core/replication/log_writer.h"
#include "sim/disk_model.h"
#include "store/disk_store.h"
#include "wire/facts.h"
#include "wire/key.h"

namespace coflow {

DiskContents ReadDiskContents(HostId host, const MemoryFileSystem::Snapshot& disk) {
  const auto file_system = std::make_shared<MemoryFileSystem>();
  file_system->Restore(disk);
  EventQueue queue;
  DiskModel executor(queue, {}, [] {});
  const auto store = OpenStore(file_system, executor, {}).value();
  DiskContents contents;
  const auto add_flow = [&](CoflowKey key, HostId receiver, const Attempt& attempt) {
    contents.flows.insert({key, receiver, attempt.flow_id, attempt.checksum});
  };
  const auto add_fact = [&](const FactRecord& record, const PayloadRef& payload) {
    contents.fact_keys.insert(record.id.key);
    if (record.owner != host || record.id.kind != FactKind::kReceiver || record.id.index > 0)
      return;
    contents.sealed_keys.erase(record.id.key);
    if (!payload) return;
    const auto fact = DecodeValue<ReceiverFact>(LoadPayload(payload).value()->GetResidentBytes());
    if (fact && fact->is_sealed && !fact->is_released) contents.sealed_keys.insert(record.id.key);
  };
  store->Replay([&](Group group, Bytes bytes, const PayloadRef& payload) {
    contents.groups.insert(group);
    Decoder decoder(bytes);
    DecodeTagged<Record>(decoder, [&]<typename Type>(const Type& record) {
      if constexpr (std::is_same_v<Type, FactRecord>) {
        add_fact(record, payload);
      } else if constexpr (std::is_same_v<Type, ReplicaRecord>) {
        if (record.witnesses.Exists())
          contents.histories.emplace(record.owner, record.witnesses.GetHistory());
      } else if constexpr (std::is_same_v<Type, FlowRecord>) {
        if (record.durable_size == record.attempt.size) add_flow(group.key, host, record.attempt);
      } else if constexpr (std::is_same_v<Type, FlowBatchRecord>) {
        for (const FlowRecord& flow : record.flows) add_flow(group.key, host, flow.attempt);
      } else if constexpr (std::is_same_v<Type, CopyRecord>) {
        add_flow(ComputeKey(record.spec), record.receiver, record.attempt);
      } else if constexpr (std::is_same_v<Type, CopyBatchRecord>) {
        for (const Attempt& attempt : record.attempts)
          add_flow(ComputeKey(record.spec), record.receiver, attempt);
      }
    });
  });
  return contents;
}

}  // namespace coflow
