package io.kestrel.kafka;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Creates a cluster's topics, and refuses settings under which Kafka could lose or reorder a message. */
final class Topics {
    private static final int REPLICAS = 3;
    private static final int IN_SYNC = 2;
    private static final String MIN_IN_SYNC = "min.insync.replicas";

    private record Rule(String setting, String value, String otherwise) {}

    private static final Rule CLEAN_ELECTION =
            new Rule("unclean.leader.election.enable", "false", "a replica that lacks committed records could lead");
    private static final List<Rule> STREAM_RULES = List.of(
            CLEAN_ELECTION,
            new Rule("cleanup.policy", "delete", "records without keys are refused"),
            new Rule("retention.ms", "-1", "messages could expire before a consumer has read them"),
            new Rule("retention.bytes", "-1", "messages could be dropped before a consumer has read them"));
    private static final List<Rule> REGISTRY_RULES =
            List.of(CLEAN_ELECTION, new Rule("cleanup.policy", "compact", "a consumer's name could expire"));

    private final Brokers brokers;

    Topics(Brokers brokers) {
        this.brokers = brokers;
    }

    /** Creates what is missing, with three replicas or one on each broker, and checks everything. */
    void prepare(List<String> streams) {
        // Brokers that are down count, or an outage during creation would leave the topics with too few replicas.
        Collection<Node> known = Brokers.await(brokers.admin()
                .describeCluster(new DescribeClusterOptions().includeFencedBrokers(true))
                .nodes());
        int replicas = Math.min(REPLICAS, known.size());
        known.stream().filter(broker -> !broker.isFenced()).forEach(broker -> checkBroker(broker, replicas));
        Map<String, List<Rule>> topics = new LinkedHashMap<>();
        topics.put(brokers.settings().registry().topic(), REGISTRY_RULES);
        streams.forEach(stream -> topics.put(brokers.settings().name(stream), STREAM_RULES));
        create(topics, replicas);
        topics.forEach((topic, rules) -> check(topic, rules, replicas));
    }

    void delete(List<String> streams) {
        List<String> topics =
                new ArrayList<>(List.of(brokers.settings().registry().topic()));
        streams.forEach(stream -> topics.add(brokers.settings().name(stream)));
        topics.retainAll(Brokers.await(brokers.admin().listTopics().names()));
        Brokers.await(brokers.admin().deleteTopics(topics).all());
    }

    /** Settings can change at any time, so publishers check again and again. */
    void checkStream(String stream) {
        String topic = brokers.settings().name(stream);
        try {
            check(topic, STREAM_RULES, 1);
        } catch (UnknownTopicOrPartitionException e) {
            throw new KestrelException(brokers.settings() + " has no topic " + topic, e);
        }
    }

    private void create(Map<String, List<Rule>> topics, int replicas) {
        Set<String> existing = Brokers.await(brokers.admin().listTopics().names());
        List<NewTopic> missing = new ArrayList<>();
        topics.forEach((topic, rules) -> {
            Map<String, String> settings = new HashMap<>();
            rules.forEach(rule -> settings.put(rule.setting(), rule.value()));
            settings.put(MIN_IN_SYNC, Integer.toString(Math.min(IN_SYNC, replicas)));
            if (!existing.contains(topic)) {
                missing.add(new NewTopic(topic, 1, (short) replicas).configs(settings));
            }
        });
        try {
            Brokers.await(brokers.admin().createTopics(missing).all());
        } catch (TopicExistsException raced) {
            // An earlier try created it, and it is checked like any other.
        }
    }

    private void check(String topic, List<Rule> rules, int leastReplicas) {
        var described = brokers.admin().describeTopics(List.of(topic)).allTopicNames();
        Config config = configOf(new ConfigResource(ConfigResource.Type.TOPIC, topic));
        TopicDescription layout = requireNonNull(Brokers.await(described).get(topic));
        int replicas = layout.partitions().get(0).replicas().size();
        List<String> faults = new ArrayList<>();
        if (layout.partitions().size() != 1) {
            faults.add("it has " + layout.partitions().size() + " partitions, and only one keeps the order");
        }
        if (replicas < leastReplicas) {
            faults.add("it has " + replicas + " replicas, not " + leastReplicas);
        }
        requireAtLeast(config, MIN_IN_SYNC, Math.min(IN_SYNC, replicas), faults);
        for (Rule rule : rules) {
            String value = valueOf(config, rule.setting());
            if (!rule.value().equals(value)) {
                faults.add(rule.setting() + " is " + value + ", not " + rule.value() + ", so " + rule.otherwise());
            }
        }
        refuse("topic " + topic, faults);
    }

    /** The fence and each commit's outcome are kept in the transaction log, which must be as safe as the topics. */
    private void checkBroker(Node broker, int replicas) {
        Config config = configOf(new ConfigResource(ConfigResource.Type.BROKER, broker.idString()));
        List<String> faults = new ArrayList<>();
        requireAtLeast(config, "transaction.state.log.min.isr", Math.min(IN_SYNC, replicas), faults);
        for (String factor : List.of("transaction.state.log.replication.factor", "offsets.topic.replication.factor")) {
            requireAtLeast(config, factor, replicas, faults);
            if (replicas < REPLICAS && Integer.parseInt(valueOf(config, factor)) > replicas) {
                faults.add(
                        factor + " is " + valueOf(config, factor) + ", more than the " + replicas + " brokers known");
            }
        }
        refuse("broker " + broker.id(), faults);
    }

    private Config configOf(ConfigResource resource) {
        return requireNonNull(
                Brokers.await(brokers.admin().describeConfigs(List.of(resource)).all())
                        .get(resource));
    }

    private static void requireAtLeast(Config config, String setting, int least, List<String> faults) {
        String value = valueOf(config, setting);
        if (Integer.parseInt(value) < least) {
            faults.add(setting + " is " + value + ", below " + least + ", so one broker's death could lose a commit");
        }
    }

    private static String valueOf(Config config, String setting) {
        ConfigEntry entry = config.get(setting);
        if (entry == null || entry.value() == null) {
            throw new KestrelException("Kafka does not reveal " + setting + ", so it cannot be checked");
        }
        return entry.value();
    }

    private static void refuse(String subject, List<String> faults) {
        if (!faults.isEmpty()) {
            throw new KestrelException("Kafka's " + subject + " is refused: " + String.join("; ", faults));
        }
    }
}
