package io.beacon.websocket;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.DecimalPair;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PairIndex;
import io.beacon.feed.FeedResources;
import io.beacon.feed.statistics.SharedStatistics;
import io.beacon.feed.statistics.TradeStatistics;
import io.beacon.protocol.Records;
import io.beacon.routing.PartitionLinks;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.websocketprotocol.ErrorCode;
import io.beacon.websocketprotocol.Field;
import io.beacon.websocketprotocol.JsonInput;
import io.beacon.websocketprotocol.JsonOutput;
import io.beacon.websocketprotocol.MessageException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves public trades, level-2 books, tickers and candles (docs/market-data.md). It runs in a feed process on an environment of its own,
 * so that it never delays the outcome stream, and it maintains a book only while the pair has subscribers.
 */
public final class MarketDataServer {
    private static final Logger LOG = LoggerFactory.getLogger(MarketDataServer.class);
    private static final int MAX_BYTES_PER_POLL = 1 << 20;
    private static final int MAX_SKIPPED_TOPIC_POLL_COUNT = 16;
    private static final int MAX_LOADS_PER_TASK = 4;
    private static final long LOAD_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long CATALOG_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    final Environment environment;
    final MarketDataSettings settings;
    final JsonInput input = new JsonInput();
    final JsonOutput output = new JsonOutput();
    final DeferredRequests deferredRequests = new DeferredRequests();
    final PairIndex pairs;
    final Topics topics = new Topics(this);
    int subscriptionCount;

    final MessageLog.Retention retention;
    final FeedResources followerResources;

    private final Supplier<Catalog> catalogSource;
    private final Member member;
    private final PartitionLinks partitions;
    private final List<PublishedBook> books = new ArrayList<>();
    private final ArrayDeque<PublishedBook> unstartedBooks = new ArrayDeque<>();
    private final List<SubscriberConnection> connections = new ArrayList<>();

    /** The connections that have subscribed to the updates or trades of a book. */
    private final List<SubscriberConnection> logReaders = new ArrayList<>();

    private SharedStatistics statistics = new SharedStatistics();
    private @Nullable List<DecimalPair> servedPairs;
    private boolean booksBehind;
    private int skippedTopicPollCount;
    private int nextConnectionIndex;
    private long publishedCatalogVersion;
    private BooleanSupplier catalogCheck = () -> true;
    private BooleanSupplier leaderCheck = () -> true;
    /** The connections that have not had their turn since the books were last polled. */
    private int unservedCount;

    /** catalogSource returns the feed's newest catalog, and is called on this environment's thread. */
    public MarketDataServer(
            Environment environment, Supplier<Catalog> catalogSource, Member member, MarketDataSettings settings) {
        this.environment = environment;
        this.catalogSource = catalogSource;
        this.member = member;
        this.settings = settings;
        retention = new MessageLog.Retention(settings.retainedBytes());
        followerResources = new FeedResources(environment, catalogSource, member);
        partitions = new PartitionLinks(environment, catalogSource.get(), Records.NO_GATEWAY_ID);
        pairs = new PairIndex(catalogSource, partitions.getOpenedAuctions());
    }

    /** Sets the source of {@link io.beacon.feed.FeedNode#isCatalogCurrent}. */
    public void setCatalogCheck(BooleanSupplier check) {
        catalogCheck = check;
    }

    /** Sets the source of {@link io.beacon.feed.FeedNode#hasLeader}. */
    public void setLeaderCheck(BooleanSupplier check) {
        leaderCheck = check;
    }

    /** Sets the statistics that the {@link io.beacon.feed.FeedNode} of this process maintains. */
    public void setStatistics(SharedStatistics newStatistics) {
        statistics = newStatistics;
    }

    /** Returns null unless the pair's statistics are current. */
    @Nullable
    TradeStatistics requestStatistics(DecimalPair pair) {
        return isPairIdCurrent(pair)
                ? statistics.requestStatistics(pair.getPairId(), environment.getMonotonicNanos())
                : null;
    }

    /** See {@link SharedStatistics#getSequence}. */
    long getStatisticsSequence(DecimalPair pair) {
        return statistics.getSequence(pair.getPairId());
    }

    /** See {@link SharedStatistics#getDiscardCount}. */
    int getDiscardCount(DecimalPair pair) {
        return statistics.getDiscardCount(pair.getPairId());
    }

    /** See {@link FeedResources#getDegradedReason}. */
    public @Nullable String getDegradedReason() {
        return followerResources.getDegradedReason();
    }

    boolean isCatalogCurrent() {
        return catalogCheck.getAsBoolean();
    }

    boolean hasLeader() {
        return leaderCheck.getAsBoolean();
    }

    /** Returns false if a restore may have given the pairId of pair to another symbol. */
    boolean isPairIdCurrent(DecimalPair pair) {
        return !partitions.getAnnouncements().predatesConnection(catalogSource.get())
                && pairs.getPair(pair.getPairId()).getSymbol().equals(pair.getSymbol());
    }

    /** See {@link PartitionLinks#confirmPairs}. */
    void confirmPairs(Consumer<Boolean> listener) {
        partitions.confirmPairs(catalogSource.get(), confirmed -> listener.accept(confirmed && isCatalogCurrent()));
    }

    public void start() {
        environment.addPoller(deferredRequests::handleRequests);
        environment.addPoller(this::poll);
        environment.addPoller(this::pollTopics);
        environment.scheduleRepeating(Topics.SAMPLE_NANOS, topics::sampleTopics);
        environment.scheduleRepeating(TimeUnit.SECONDS.toNanos(1), this::onSecond);
        environment.scheduleRepeating(CATALOG_POLL_NANOS, this::publishStatuses);
        environment.listen(
                member.getWebSocketAddress(), ConnectionKind.CLIENT_STREAM, () -> new SubscriberConnection(this)
                        .getStream());
    }

    int getBookCount() {
        return books.size();
    }

    /** Returns false if the connection is beyond the limit. It is registered either way, for its timeout. */
    boolean addConnection(SubscriberConnection connection) {
        connections.add(connection);
        return connections.size() <= settings.maxSubscriberCount();
    }

    void removeConnection(SubscriberConnection connection) {
        connections.remove(connection);
        logReaders.remove(connection);
    }

    void addLogReader(SubscriberConnection connection) {
        logReaders.add(connection);
    }

    List<Member> listFeeds(PairDefinition pair) {
        return catalogSource.get().getFeeds(pair.pairId());
    }

    List<DecimalPair> listServedPairs() {
        if (servedPairs == null) {
            servedPairs = pairs.listPairs().stream()
                    .filter(pair -> isPairServed(pair.definition()))
                    .toList();
        }
        return servedPairs;
    }

    void requirePairServed(DecimalPair pair) throws MessageException {
        if (!isPairServed(pair.definition())) {
            throw MessageException.createForField(
                    ErrorCode.PAIR_ON_OTHER_FEED, Field.SYMBOL, "is served by other feeds");
        }
    }

    boolean isPairServed(PairDefinition pair) {
        return listFeeds(pair).stream().anyMatch(feed -> feed.index() == member.index());
    }

    PublishedBook openBook(DecimalPair pair) throws MessageException {
        for (PublishedBook book : books) {
            if (book.pair.getPairId() == pair.getPairId()) {
                return book;
            }
        }
        requirePairServed(pair);
        if (!followerResources.canStartReplay(pair.getPairId())) {
            throw new MessageException(ErrorCode.UNAVAILABLE, null, "the book does not fit in the memory of this feed");
        }
        LOG.info("loading a book for market data: pairId={}", pair.getPairId());
        PublishedBook book = new PublishedBook(this, pair);
        books.add(book);
        deferredRequests.recordOpenedBook();
        if (unstartedBooks.isEmpty()) {
            environment.schedule(LOAD_INTERVAL_NANOS, this::startLoads);
        }
        unstartedBooks.add(book);
        return book;
    }

    /**
     * Each load queues several tasks for its connections, and timers wait behind them. The next loads wait there too, so that
     * the timer that confirms the loaded books is never far behind.
     */
    private void startLoads() {
        for (int count = 0; count < MAX_LOADS_PER_TASK && !unstartedBooks.isEmpty(); count++) {
            unstartedBooks.remove().startLoad();
        }
        if (!unstartedBooks.isEmpty()) {
            environment.schedule(LOAD_INTERVAL_NANOS, this::startLoads);
        }
    }

    /** Every connection has a turn between two polls of the books, while they are as they were published. */
    private boolean poll() {
        boolean hasMore = true;
        if (unservedCount == 0) {
            hasMore = pollBooks();
            booksBehind = hasMore;
            unservedCount = logReaders.size();
        }
        int sentBytes = 0;
        for (unservedCount = Math.min(unservedCount, logReaders.size());
                unservedCount > 0 && sentBytes < MAX_BYTES_PER_POLL;
                unservedCount--) {
            nextConnectionIndex = (nextConnectionIndex + 1) % logReaders.size();
            sentBytes += logReaders.get(nextConnectionIndex).sendMessages();
        }
        return hasMore || sentBytes > 0;
    }

    /** The books come first: a late message is replaced by a newer one, but a book that falls behind ends its subscriptions. */
    private boolean pollTopics() {
        if (booksBehind && ++skippedTopicPollCount <= MAX_SKIPPED_TOPIC_POLL_COUNT) {
            return true;
        }
        skippedTopicPollCount = 0;
        return topics.sendChanges();
    }

    private boolean pollBooks() {
        boolean hasMore = false;
        long levelCount = 0;
        for (int index = 0; index < books.size(); index++) {
            PublishedBook book = books.get(index);
            hasMore |= book.poll();
            levelCount += book.getLevelCount();
            String failure = book.getFailure();
            if (failure != null) {

                levelCount -= book.getLevelCount();
                book.close();
                books.remove(index--);
                endSubscriptions(book, failure);
            } else if (book.checkStale() && book.subscriberCount > 0) {
                endSubscriptions(
                        book,
                        "the feed cannot confirm that its book is within max_staleness_millis="
                                + settings.maxStalenessMillis() + " of the journal");
            }
        }
        if (levelCount > settings.maxLevelCount()) {
            dropLargestBook();
        }
        return hasMore;
    }

    private void dropLargestBook() {
        PublishedBook book = Collections.max(books, Comparator.comparingInt(PublishedBook::getLevelCount));
        LOG.warn(
                "dropping a book: pairId={}, levelCount={}, maxLevelCount={}",
                book.pair.getPairId(),
                book.getLevelCount(),
                settings.maxLevelCount());
        book.close();
        books.remove(book);
        endSubscriptions(book, "the feed's books are above max_level_count=" + settings.maxLevelCount());
    }

    private void endSubscriptions(PublishedBook book, String description) {
        MessageException cause = new MessageException(ErrorCode.UNAVAILABLE, null, description);
        connections.forEach(connection -> connection.endSubscriptions(book, cause));
        topics.endSubscriptions(book, cause);
    }

    private void publishStatuses() {
        long version = catalogSource.get().version();
        if (version != publishedCatalogVersion || !isCatalogCurrent() || !hasLeader()) {
            publishedCatalogVersion = version;
            servedPairs = null;
            partitions.updateCatalog(catalogSource.get());
            connections.forEach(SubscriberConnection::sendStatusChanges);
        }
    }

    private void onSecond() {
        connections.forEach(SubscriberConnection::onSecond);
        for (PublishedBook book : books) {
            book.unusedSeconds = book.subscriberCount == 0 ? book.unusedSeconds + 1 : 0;
            if (book.unusedSeconds > settings.bookExpirySeconds()) {
                book.close();
            }
        }
        books.removeIf(PublishedBook::isClosed);
    }
}
