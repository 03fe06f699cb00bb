// Follows a topic in a consumer group with KafkaJS, and prints each record as a line of
// tab-separated fields. Usage: node consume.js HOST:PORT[,...] TOPIC GROUP
const { Kafka, logLevel } = require("kafkajs");

/**
 * @param {string} brokers
 * @param {string} topic
 * @param {string} groupId
 * @returns {Promise<void>}
 */
async function consumeTopic(brokers, topic, groupId) {
  const kafka = new Kafka({ brokers: brokers.split(","), logLevel: logLevel.NOTHING });
  const consumer = kafka.consumer({ groupId, maxWaitTimeInMs: 500 });
  consumer.on(consumer.events.CRASH, ({ payload }) => {
    console.error(payload.error);
    process.exitCode = payload.restart ? 0 : 1;
  });
  process.once("SIGTERM", () => consumer.disconnect());
  await consumer.connect();
  await consumer.subscribe({ topics: [topic], fromBeginning: true });
  await consumer.run({
    eachMessage: async ({ partition, message }) => {
      const { offset, timestamp, key, value } = message;
      console.log([partition, offset, timestamp, key, value].join("\t"));
    },
  });
}

consumeTopic(process.argv[2], process.argv[3], process.argv[4]);
