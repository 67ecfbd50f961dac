package io.beacon.node;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.fix.FixGateway;
import io.beacon.fix.FixSettings;
import io.beacon.gateway.Gateway;
import io.beacon.gateway.GatewaySettings;
import io.beacon.gateway.GatewayShard;
import io.beacon.node.warmup.GatewayWarmUp;
import io.beacon.partition.PartitionSettings;
import io.beacon.runtime.Environment;
import io.beacon.runtime.network.ConnectionLimit;
import io.beacon.websocket.WebSocketAdapter;
import io.beacon.websocket.WebSocketSettings;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs a gateway's shared links, each of its shards and each of its FIX threads on separate event loops. */
final class GatewayRole implements NodeRole {
    private final ClusterFile file;
    private GatewaySettings settings;
    private FixSettings fixSettings;
    private final WebSocketSettings webSocketSettings;
    private final AtomicReference<@Nullable GatewayShard> anyShard = new AtomicReference<>();

    GatewayRole(ClusterFile file) {
        this.file = file;
        settings = readSettings(file, 1);
        fixSettings = readFixSettings(file, 1);
        webSocketSettings = file.getSettings(ClusterFile.WEBSOCKET_SECTION, WebSocketSettings.createDefault());
    }

    @Override
    public void start(NodeContext context) throws IOException {
        settings = readMemberSettings(file, context.getBudgetScale(), context.getMember(), Machine.detectMachine());
        fixSettings = readFixSettings(file, context.getBudgetScale());
        ConnectionLimit.PROCESS_LIMIT.growDescriptorTable();
        PartitionSettings partitionSettings =
                file.getSettings(Role.PARTITION.getLabel(), PartitionSettings.createDefault());
        WarmUpSchedule.awaitTurn(file, context.getMember(), partitionSettings.warmUpMillis());
        GatewayWarmUp.runWarmUp(
                context.getMember(), context.getSecurity(), context.getDataDirectory(), partitionSettings);
        CatalogDownload.runWithCatalog(
                context,
                () -> context.startEnvironment("gateway-links", environment -> startThreads(context, environment)));
    }

    static GatewaySettings readSettings(ClusterFile file, double budgetScale) {
        return file.getSettings(
                Role.GATEWAY.getLabel(), GatewaySettings.createDefault().scaleBudgets(budgetScale));
    }

    static GatewaySettings readMemberSettings(ClusterFile file, double budgetScale, Member member, Machine machine) {
        return readSettings(file, budgetScale).withShardCount(GatewayShards.chooseShardCount(file, member, machine));
    }

    static FixSettings readFixSettings(ClusterFile file, double budgetScale) {
        return file.getSettings(
                ClusterFile.FIX_SECTION, FixSettings.createDefault().scaleBudgets(budgetScale));
    }

    private void startThreads(NodeContext context, Environment linkEnvironment) {
        Gateway gateway = new Gateway(linkEnvironment, context.getCatalog(), context.getMember(), settings);
        gateway.setCatalogListener(context.getLiveCatalog().createWriter(linkEnvironment));
        startFixThreads(context, gateway);
        for (int shardIndex = 0; shardIndex < settings.shardCount(); shardIndex++) {
            startShard(context, gateway, shardIndex);
        }
    }

    private void startShard(NodeContext context, Gateway gateway, int shardIndex) {
        context.startEnvironment("gateway-shard-" + shardIndex, environment -> {
            environment.shortenBulkReads();
            environment.startSendThread(task -> new Thread(task, "gateway-send-" + shardIndex));
            if (shardIndex
                    >= GatewayShards.chooseRegularShardCount(file, context.getMember(), Machine.detectMachine())) {
                environment.listenAsReserve();
            }
            GatewayShard node =
                    new GatewayShard(environment, context.getCatalog(), gateway, context.createApiKeys(), shardIndex);

            node.start();
            new WebSocketAdapter(environment, node, webSocketSettings)
                    .start(context.getMember().getWebSocketAddress());
            anyShard.set(node);
        });
    }

    private void startFixThreads(NodeContext context, Gateway gateway) {
        FixGateway.Context fixContext =
                new FixGateway.Context(gateway, anyShard::get, context.createApiKeys(), fixSettings);
        for (int index = 0; index < fixSettings.threadCount(); index++) {
            int threadIndex = index;
            context.startEnvironment(
                    "gateway-fix-" + index,
                    environment -> new FixGateway(environment, fixContext, threadIndex).start());
        }
    }
}
